// protoc-gen-crpc: writes NAME.crpc.h, with typed client and server classes for the services of NAME.proto.
#include <google/protobuf/compiler/code_generator.h>
#include <google/protobuf/compiler/cpp/generator.h>
#include <google/protobuf/compiler/plugin.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream.h>

#include <memory>

#include "crpc/types.h"
#include "stub_generator.h"

namespace {

namespace protobuf = google::protobuf;

class Generator final : public protobuf::compiler::CodeGenerator {
 public:
  // The stubs only name the classes of protoc's C++ generator, so they support whatever it does.
  std::uint64_t GetSupportedFeatures() const override { return cpp_generator_.GetSupportedFeatures(); }
#if GOOGLE_PROTOBUF_VERSION >= 5027000
  protobuf::Edition GetMinimumEdition() const override { return cpp_generator_.GetMinimumEdition(); }
  protobuf::Edition GetMaximumEdition() const override { return cpp_generator_.GetMaximumEdition(); }
  std::vector<const protobuf::FieldDescriptor*> GetFeatureExtensions() const override {
    return cpp_generator_.GetFeatureExtensions();
  }
#endif

  bool Generate(const protobuf::FileDescriptor* file, const std::string& parameter,
                protobuf::compiler::GeneratorContext* context, std::string* error) const override {
    try {
      if (!parameter.empty())
        throw crpc::Error("unknown option '" + parameter + "': the plugin has no options");
      const std::string header = crpc_plugin::generate_header(*file);
      const std::unique_ptr<protobuf::io::ZeroCopyOutputStream> output(
          context->Open(protobuf::compiler::StripProto(file->name()) + ".crpc.h"));
      protobuf::io::CodedOutputStream(output.get()).WriteString(header);
      return true;
    } catch (const crpc::Error& exception) {
      *error = exception.what();
      return false;
    }
  }

 private:
  protobuf::compiler::cpp::CppGenerator cpp_generator_;
};

}  // namespace

int main(int argc, char** argv) {
  const Generator generator;
  return protobuf::compiler::PluginMain(argc, argv, &generator);
}
