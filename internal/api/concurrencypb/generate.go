//go:build ignore

// This program runs protoc on its arguments, with protoc-gen-go and protoc-gen-go-grpc
// from PATH. It supplies the imported files from the descriptors in etcd's API module,
// and makes the generated code register with package schema instead of the global registry.
package main

import (
	"bytes"
	"go/format"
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
	_ "google.golang.org/protobuf/types/known/structpb"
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
	for _, protoPath := range os.Args[1:] {
		if err := redirectRegistration(strings.TrimSuffix(protoPath, ".proto") + ".pb.go"); err != nil {
			log.Fatal(err)
		}
	}
}

func redirectRegistration(sourcePath string) error {
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	source, err = format.Source([]byte(strings.NewReplacer(
		"import (\n", "import (\nschema \"github.com/nilvane/tailrace/internal/api/schema\"\n",
		"File: protoimpl.DescBuilder{\n", "TypeRegistry: schema.Types,\nFile: protoimpl.DescBuilder{\nFileRegistry: schema.Files,\n",
	).Replace(string(source))))
	if err != nil {
		return err
	}
	return os.WriteFile(sourcePath, source, 0o644)
}
