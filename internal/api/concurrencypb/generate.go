//go:build ignore

// This program runs protoc on its arguments, with protoc-gen-go and protoc-gen-go-grpc
// from PATH. It supplies the imported files from the descriptors in etcd's API module.
package main

import (
	"bytes"
	"log"
	"os"
	"os/exec"
	"path"
	"strings"

	_ "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

func main() {
	var imports descriptorpb.FileDescriptorSet
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		descriptor := protodesc.ToFileDescriptorProto(file)
		for index, dependency := range descriptor.Dependency {
			if strings.HasPrefix(dependency, "etcd/") { // etcd registers its files under their base names.
				descriptor.Dependency[index] = path.Base(dependency)
			}
		}
		imports.File = append(imports.File, descriptor)
		return true
	})
	encoded, err := proto.Marshal(&imports)
	if err != nil {
		log.Fatal(err)
	}
	protoc := exec.Command("protoc", append([]string{"--descriptor_set_in=/dev/stdin", "--proto_path=.",
		"--go_out=paths=source_relative:.", "--go-grpc_out=paths=source_relative,require_unimplemented_servers=false:.",
	}, os.Args[1:]...)...)
	protoc.Stdin, protoc.Stderr = bytes.NewReader(encoded), os.Stderr
	if err := protoc.Run(); err != nil {
		log.Fatal(err)
	}
}
