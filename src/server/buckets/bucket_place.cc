#include "server/buckets/bucket_place.h"

#include <dlfcn.h>

#include <filesystem>
#include <regex>

#include "common/base/text.h"
#include "server/buckets/folder_bucket.h"
#include "server/buckets/s3_bucket.h"

namespace metalog {
namespace {

constexpr Bytes kScheme = "s3://";
constexpr size_t kLongestText = 512;

bool matches(Bytes written, const char* pattern) {
  return written.size() <= kLongestText &&
         std::regex_match(written.begin(), written.end(), std::regex(pattern));
}

std::string first_set(const std::string& written, std::initializer_list<const char*> variables) {
  if (!written.empty()) return written;
  for (const char* name : variables) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    if (value != nullptr && *value != '\0') return value;
  }
  return "";
}

template <class Function>
Result<Function*> from_plugin(const char* name) {
  std::error_code ignored;
  const std::string plugin =
      std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path().parent_path() /
      "lib/metalog/libmetalog_s3.so";
  if (!std::filesystem::exists(plugin, ignored)) {
    return Failure{text("this build of metalog lacks S3: there is no ", plugin,
                        ". Use the Debian package, or install micromamba and run `make build`")};
  }
  void* library = dlopen(plugin.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library == nullptr ? nullptr : dlsym(library, name);
  if (symbol == nullptr)
    return Failure{text("can't load S3's plugin: ", dlerror())};  // NOLINT(concurrency-mt-unsafe)
  return reinterpret_cast<Function*>(symbol);
}

Result<std::string> region_of(const BucketPlace& place) {
  std::string region = first_set(place.region, {"AWS_REGION", "AWS_DEFAULT_REGION"});
  if (!region.empty()) return region;
  const auto read_profile = from_plugin<decltype(metalog_profile_region)>("metalog_profile_region");
  if (!read_profile) return read_profile.failure();
  region = (*read_profile)();
  return region.empty() ? "us-east-1" : region;
}

Result<std::unique_ptr<S3Transport>> load_transport(const std::string& endpoint, const std::string& region) {
  const auto open = from_plugin<decltype(metalog_open_s3)>("metalog_open_s3");
  if (!open) return open.failure();
  const std::string ca_file = first_set("", {"AWS_CA_BUNDLE"});
  const char* error = "";
  std::unique_ptr<S3Transport> transport(
      (*open)(endpoint.c_str(), region.c_str(), ca_file.empty() ? nullptr : ca_file.c_str(), &error));
  if (!transport)
    return Failure{text("can't set up S3", ca_file.empty() ? "" : " with AWS_CA_BUNDLE", ": ", error)};
  return transport;
}

}  // namespace

std::string flaw_of_bucket_url(Bytes url) {
  if (matches(url, R"(s3://[a-z0-9][a-z0-9.-]{2,62}(/(?!\.\.?(/|$))[\w.=-]+)*/?)")) return "";
  return "it must be s3://BUCKET or s3://BUCKET/PREFIX, where the prefix has only letters, digits and . _ - "
         "= /";
}

std::string flaw_of_s3_endpoint(Bytes endpoint) {
  if (endpoint.empty() || matches(endpoint, R"(https?://([\w.-]+|\[[0-9a-fA-F:]+\])(:\d{1,5})?/?)"))
    return "";
  return "it must be https://HOST or http://HOST, perhaps with a port, and with no path or password";
}

std::string flaw_of_s3_region(Bytes region) {
  return matches(region, R"([\w-]*)") ? "" : "it must be a region's name, such as eu-west-1";
}

Result<std::unique_ptr<backup::Bucket>> open_bucket(const BucketPlace& place) {
  if (!place.is_s3()) return make_folder_bucket(place.url);
  const Result<std::string> found = region_of(place);
  if (!found) return found.failure();
  const std::string& region = *found;
  std::string endpoint = first_set(place.endpoint, {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  for (const auto& [what, flaw] : {std::pair("URL", flaw_of_bucket_url(place.url)),
                                   {"region", flaw_of_s3_region(region)},
                                   {"endpoint", flaw_of_s3_endpoint(endpoint)}}) {
    if (!flaw.empty()) return Failure{text("the backup's ", what, ": ", flaw)};
  }
  if (endpoint.empty()) endpoint = text("https://s3.", region, ".amazonaws.com");
  auto transport = load_transport(endpoint, region);
  if (!transport) return transport.failure();
  return make_s3_bucket(std::move(*transport), endpoint, Bytes(place.url).substr(kScheme.size()));
}

}  // namespace metalog
