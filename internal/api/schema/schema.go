// Package schema finds the protobuf descriptors of the client API.
//
// etcd's own messages are in protobuf's global registry. Those that Tailrace generates
// are not: a program that embeds a member may link other files of the same names, such
// as etcd's server or its own admin.proto, and a duplicate there panics at start-up.
package schema

import (
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// Generated code registers its files and types here, during initialization.
var (
	Files = FileRegistry{new(protoregistry.Files)}
	Types = new(protoregistry.Types)
)

// FileRegistry resolves the imports of its files through the global registry.
type FileRegistry struct{ *protoregistry.Files }

// FindFileByPath finds an imported file.
func (FileRegistry) FindFileByPath(path string) (protoreflect.FileDescriptor, error) {
	return protoregistry.GlobalFiles.FindFileByPath(path)
}

// FindDescriptorByName finds a descriptor of Tailrace or else of etcd.
func (r FileRegistry) FindDescriptorByName(name protoreflect.FullName) (protoreflect.Descriptor, error) {
	if descriptor, err := r.Files.FindDescriptorByName(name); err == nil {
		return descriptor, nil
	}
	return protoregistry.GlobalFiles.FindDescriptorByName(name)
}

// Method is a method of a gRPC service, with the Go types of its messages.
type Method struct {
	protoreflect.MethodDescriptor
	RequestType, ResponseType protoreflect.MessageType
}

// MustFindMethod returns a method of a generated service. It panics if there is none.
func MustFindMethod(serviceName, methodName string) Method {
	descriptor, err := Files.FindDescriptorByName(protoreflect.FullName(serviceName + "." + methodName))
	if err != nil {
		panic(err)
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	return Method{method, mustFindType(method.Input().FullName()), mustFindType(method.Output().FullName())}
}

func mustFindType(name protoreflect.FullName) protoreflect.MessageType {
	messageType, err := Types.FindMessageByName(name)
	if err != nil {
		if messageType, err = protoregistry.GlobalTypes.FindMessageByName(name); err != nil {
			panic(err)
		}
	}
	return messageType
}
