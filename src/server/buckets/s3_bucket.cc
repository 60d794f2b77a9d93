#include "server/buckets/s3_bucket.h"

#include <array>
#include <atomic>
#include <boost/property_tree/xml_parser.hpp>
#include <cerrno>
#include <iomanip>
#include <mutex>
#include <random>

#include "common/base/text.h"
#include "common/base/types.h"
#include "server/buckets/s3_upload.h"

namespace metalog {
namespace {

using backup::Stored;
using Xml = boost::property_tree::ptree;

// A request that hangs is given up and made again.
constexpr std::chrono::seconds kPatience = 20s;
constexpr std::chrono::seconds kPatienceForWholeObjects = 120s;
constexpr uint64_t kLeastBytesPerSecond = 256 * kKiB;
// A backup that has only smaller objects gains nothing from a CRC, and never tries one.
constexpr size_t kLeastBytesForCrc = kMiB;

struct Cause {
  Bytes code;
  Bytes meaning;
};

constexpr std::array kCauses{
    Cause{"InvalidAccessKeyId", "the store doesn't know this access key"},
    Cause{"SignatureDoesNotMatch", "the secret key is wrong"},
    Cause{"ExpiredToken", "the credentials have expired"},
    Cause{"AccessDenied",
          "the key may not do this, or the bucket locks its objects. A backup needs to list, get, put and "
          "delete"},
    Cause{"InvalidObjectState",
          "an object has been archived, so no restore can read it. Take the bucket's rule out, and bring its "
          "objects back or delete them"},
    Cause{"NoSuchBucket", "there is no such bucket"},
    Cause{"RequestTimeTooSkewed", "this machine's clock is too far from the store's"},
    Cause{"PermanentRedirect", "the bucket is in another region"},
    Cause{"AuthorizationHeaderMalformed", "the bucket is in another region"},
    Cause{"NotImplemented",
          "the store lacks a feature, most likely the conditions If-None-Match and If-Match"},
};

std::string escaped(Bytes plain, Bytes also_plain = "") {
  std::ostringstream out;
  for (const char letter : plain) {
    const auto code = static_cast<unsigned char>(letter);
    const bool is_plain =
        (code < 128 && std::isalnum(code) != 0) || text("-._~", also_plain).find(letter) != Bytes::npos;
    is_plain ? out << letter
             : out << '%' << std::uppercase << std::hex << std::setfill('0') << std::setw(2) << int{code};
  }
  return out.str();
}

// Empty unless the document is well-formed and has that root.
std::optional<Xml> parse(const std::string& body, const char* root) {
  try {
    Xml document;
    std::istringstream in(body);
    read_xml(in, document);
    return document.get_child(root);
  } catch (const boost::property_tree::ptree_error&) {
    return std::nullopt;
  }
}

std::string code_of(const S3Response& response) {
  std::string code = parse(response.body, "Error").value_or(Xml()).get("Code", "").substr(0, 64);
  std::erase_if(code, [](unsigned char letter) { return std::isalnum(letter) == 0; });
  return code;
}

int error_of(int status, const std::string& code) {
  if (code == "NoSuchKey") return ENOENT;
  if (code.ends_with("Digest") || code.ends_with("ChecksumMismatch")) return EILSEQ;
  if (status == 412) return EEXIST;
  if (status == 416) return ERANGE;
  if (status == 501) return ENOSYS;
  return status == 429 || status >= 500 ? ETIMEDOUT : EIO;
}

class S3Bucket final : public backup::Bucket {
 public:
  S3Bucket(std::unique_ptr<S3Transport> transport, std::string endpoint, Bytes path)
      : transport_(std::move(transport)),
        endpoint_(std::move(endpoint)),
        name_(path.substr(0, path.find('/'))),
        prefix_(path.substr(std::min(path.size(), name_.size() + 1))) {
    if (!prefix_.empty() && !prefix_.ends_with('/')) prefix_ += '/';
  }

  Result<Stored> get(const std::string& key, uint64_t first_bytes) override {
    S3Request request{"GetObject", "GET", path_of(key),
                      {},          {},    first_bytes == kWhole ? kPatienceForWholeObjects : kPatience};
    if (first_bytes != kWhole) request.headers.emplace_back("Range", text("bytes=0-", first_bytes - 1));
    Result<S3Response> response = perform(request);
    // An empty object has no such range.
    if (!response && response.failure().error_number == ERANGE) return Stored();
    if (!response) return response.failure();
    if (first_bytes != kWhole && response->body.size() > first_bytes) response->body.resize(first_bytes);
    return Stored{std::move(response->body), std::move(response->etag)};
  }

  Status put(const std::string& key, Bytes bytes, const std::string& version) override {
    const bool by_crc = bytes.size() >= kLeastBytesForCrc && checks_crc();
    const auto crc = by_crc ? std::optional(transport_->crc32c(bytes)) : std::nullopt;
    Result<S3Response> response = send_put(key, bytes, version, crc);
    if (response && !version.empty()) takes_quoted_versions_ = true;
    // Ceph refuses the quotes that it has put round a version itself. The probe shows if it obeys the rest.
    if (!response && response.failure().error_number == EEXIST && !takes_quoted_versions_ &&
        version.size() > 2 && version.starts_with('"') && version.ends_with('"'))
      response = send_put(key, bytes, version.substr(1, version.size() - 2), crc);
    if (response) return {};
    return response.failure().error_number == ENOENT ? Failure{response.failure().message, EEXIST}
                                                     : response.failure();
  }

  Status remove(const std::string& key) override {
    return keeps_versions_ ? remove_versions(key, true) : send_delete(path_of(key));
  }

  Status remove_old_versions(const std::string& key) override {
    return keeps_versions_ ? remove_versions(key, false) : Status();
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        size_t limit) override {
    const std::string start = text(prefix_, folder, '/');
    std::vector<std::string> names;
    for (std::string token; names.size() < limit;) {
      const std::string from = !token.empty()  ? "&continuation-token=" + escaped(token)
                               : after.empty() ? ""
                                               : "&start-after=" + escaped(start + after);
      const Result<Xml> page =
          ask("ListObjectsV2",
              text("list-type=2&max-keys=", limit - names.size(), "&prefix=", escaped(start), from),
              "ListBucketResult");
      if (!page) return page.failure();
      for (const auto& [element, item] : *page) {
        const std::string key = element == "Contents" ? item.get("Key", "") : "";
        if (key.starts_with(start) && key > start + after && names.size() < limit)
          names.push_back(key.substr(start.size()));
      }
      token = page->get("NextContinuationToken", "");
      if (page->get("IsTruncated", "") != "true" || token.empty()) break;
    }
    if (!std::ranges::is_sorted(names))
      return Failure{text(describe(), "the store doesn't list keys in order, as a backup needs"), EIO};
    return names;
  }

  void cancel() override { transport_->cancel(); }

 private:
  std::string path_of(const std::string& key) const {
    return text('/', name_, '/', escaped(prefix_ + key, "/"));
  }
  std::string describe() const { return text("s3://", name_, " at ", endpoint_, ": "); }

  Result<S3Response> send_put(const std::string& key, Bytes bytes, const std::string& version,
                              std::optional<uint32_t> crc) {
    S3Request request{
        "PutObject",  "PUT",
        path_of(key), {{version.empty() ? "If-None-Match" : "If-Match", version.empty() ? "*" : version}},
        {},           kPatience + std::chrono::seconds(bytes.size() / kLeastBytesPerSecond)};
    std::optional<ChunkedBody> chunked;
    crc ? void(chunked.emplace(request, bytes, *crc)) : set_body_with_md5(request, bytes);
    return perform(request);
  }

  // Only a store that shows it gets a CRC: it refuses a wrong one, keeps the bytes of a right one, and obeys
  // the condition. After any other answer, or none, this process stays with MD5.
  bool checks_crc() {
    std::call_once(crc_was_tried_, [this] {
      std::random_device random;
      const std::string key = text("probes/crc-", std::hex, random(), random());
      const std::string bytes(ChunkedBody::kChunkBytes + 1, 'p');
      const uint32_t crc = transport_->crc32c(bytes);
      const auto error_for = [&](uint32_t claimed) {
        const Result<S3Response> response = send_put(key, bytes, "", claimed);
        return response ? 0 : response.failure().error_number;
      };
      if (error_for(~crc) == EILSEQ && error_for(crc) == 0 && error_for(crc) == EEXIST) {
        const Result<Stored> stored = get(key, kWhole);
        checks_crc_ = stored && stored->bytes == bytes;
      }
      std::ignore = remove(key);
    });
    return checks_crc_;
  }

  Result<S3Response> perform(const S3Request& request) {
    S3Response response = transport_->perform(request);
    if (response.has_version && !lists_no_versions_) keeps_versions_ = true;
    if (response.status >= 200 && response.status < 300) return response;
    if (response.status == 0)
      return Failure{text(describe(), request.operation, " failed: ", response.error), ETIMEDOUT};
    const std::string code = code_of(response);
    const auto* cause = std::ranges::find(kCauses, code, &Cause::code);
    return Failure{text(describe(), cause == kCauses.end() ? "the store refused" : cause->meaning, " (",
                        request.operation, " got ", response.status, code.empty() ? "" : " ", code, ')'),
                   error_of(response.status, code)};
  }

  Result<Xml> ask(const char* operation, const std::string& query, const char* root) {
    const Result<S3Response> response =
        perform({operation, "GET", text('/', name_, '?', query), {}, {}, kPatience});
    if (!response)
      return response.failure().error_number == ENOENT ? Failure{response.failure().message, EIO}
                                                       : response.failure();
    std::optional<Xml> answer = parse(response->body, root);
    if (!answer)
      return Failure{text(describe(), "its answer to ", operation, " isn't that of an S3 store"), EIO};
    return *answer;
  }

  Status send_delete(const std::string& path) {
    const Result<S3Response> response = perform({"DeleteObject", "DELETE", path, {}, {}, kPatience});
    return response || response.failure().error_number == ENOENT ? Status() : response.failure();
  }

  // The newest goes last, so that an interrupted call leaves the key listed, and no older version shows.
  Status remove_versions(const std::string& key, bool newest_too) {
    const Result<Xml> page = ask("ListObjectVersions", text("prefix=", escaped(prefix_ + key), "&versions="),
                                 "ListVersionsResult");
    // Cloudflare's R2 names a version for each put, and keeps none.
    if (!page && page.failure().error_number == ENOSYS) {
      lists_no_versions_ = true;
      keeps_versions_ = false;
      return newest_too ? send_delete(path_of(key)) : Status();
    }
    if (!page) return page.failure();
    for (const bool newest : {false, true}) {
      for (const auto& [element, item] : *page) {
        if (item.get("Key", "") != prefix_ + key || (item.get("IsLatest", "") != "false") != newest ||
            (newest && !newest_too))
          continue;
        if (Status removed =
                send_delete(text(path_of(key), "?versionId=", escaped(item.get("VersionId", ""))));
            !removed)
          return removed;
      }
    }
    return {};
  }

  const std::unique_ptr<S3Transport> transport_;
  const std::string endpoint_;
  const std::string name_;
  std::string prefix_;
  std::atomic<bool> keeps_versions_ = false;
  std::atomic<bool> lists_no_versions_ = false;
  std::atomic<bool> takes_quoted_versions_ = false;
  std::once_flag crc_was_tried_;
  bool checks_crc_ = false;
};

}  // namespace

std::unique_ptr<backup::Bucket> make_s3_bucket(std::unique_ptr<S3Transport> transport, std::string endpoint,
                                               Bytes path) {
  return std::make_unique<S3Bucket>(std::move(transport), std::move(endpoint), path);
}

}  // namespace metalog
