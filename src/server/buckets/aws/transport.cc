// The S3Transport of aws-c-s3.
#include <aws/auth/credentials.h>
#include <aws/checksums/crc.h>
#include <aws/common/string.h>
#include <aws/common/uri.h>
#include <aws/http/request_response.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/event_loop.h>
#include <aws/io/host_resolver.h>
#include <aws/io/retry_strategy.h>
#include <aws/io/tls_channel_handler.h>
#include <aws/s3/s3_client.h>
#include <aws/sdkutils/aws_profile.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "server/buckets/aws/lent_body.h"
#include "server/buckets/s3_transport.h"

namespace metalog {
namespace {

constexpr uint16_t kThreads = 2;
constexpr size_t kRetries = 5;
constexpr uint32_t kFirstPauseMs = 150;

aws_byte_cursor cursor(std::string_view text) { return aws_byte_cursor_from_array(text.data(), text.size()); }
std::string_view view(aws_byte_cursor bytes) { return {reinterpret_cast<char*>(bytes.ptr), bytes.len}; }

template <auto kRelease>
struct Releaser {
  void operator()(auto* thing) const { kRelease(thing); }
};
template <class Thing, auto kRelease>
using Owned = std::unique_ptr<Thing, Releaser<kRelease>>;

class Transport final : public S3Transport {
 public:
  ~Transport() override {
    aws_tls_connection_options_clean_up(&tls_);
    aws_uri_clean_up(&endpoint_);
  }

  bool open(std::string_view endpoint, std::string region, const char* ca_file) {
    aws_s3_library_init(memory_);
    region_ = std::move(region);
    const aws_byte_cursor address = cursor(endpoint);
    if (aws_uri_init_parse(&endpoint_, memory_, &address) != 0) return false;
    const bool uses_tls = endpoint.starts_with("https:");
    if (uses_tls && !trust(ca_file)) return false;
    loops_.reset(aws_event_loop_group_new_default(memory_, kThreads, nullptr));
    if (!loops_) return false;
    const aws_host_resolver_default_options names{.max_entries = 8, .el_group = loops_.get()};
    resolver_.reset(aws_host_resolver_new_default(memory_, &names));
    const aws_client_bootstrap_options dial{.event_loop_group = loops_.get(),
                                            .host_resolver = resolver_.get()};
    dialer_.reset(aws_client_bootstrap_new(memory_, &dial));
    if (!dialer_) return false;
    const aws_credentials_provider_chain_default_options chain{.bootstrap = dialer_.get()};
    credentials_.reset(aws_credentials_provider_new_chain_default(memory_, &chain));
    if (!credentials_) return false;
    aws_signing_config_aws signing{};
    aws_s3_init_default_signing_config(&signing, cursor(region_), credentials_.get());
    trailer_signing_ = signing;
    trailer_signing_.signed_body_value = g_aws_signed_body_value_streaming_unsigned_payload_trailer;
    // The usual pauses may outlast a request's patience, which would then hide the cause.
    aws_exponential_backoff_retry_options pauses{};
    pauses.el_group = loops_.get();
    pauses.max_retries = kRetries;
    pauses.backoff_scale_factor_ms = kFirstPauseMs;
    const Owned<aws_retry_strategy, aws_retry_strategy_release> retries(
        aws_retry_strategy_new_exponential_backoff(memory_, &pauses));
    aws_s3_client_config config{};
    config.retry_strategy = retries.get();
    config.region = signing.region;
    config.client_bootstrap = dialer_.get();
    config.tls_mode = uses_tls ? AWS_MR_TLS_ENABLED : AWS_MR_TLS_DISABLED;
    config.tls_connection_options = uses_tls ? &tls_ : nullptr;
    config.signing_config = &signing;
    client_.reset(aws_s3_client_new(memory_, &config));
    return client_ != nullptr;
  }

  // A call that is given up lives on until the library has done with it, which may take many seconds.
  S3Response perform(const S3Request& request) override {
    const auto call = std::make_shared<Call>(Call{signal_});
    LentBody body(request.body);
    const auto message = message_of(request);
    if (!body.is_empty()) aws_http_message_set_body_stream(message.get(), body.stream());

    aws_s3_meta_request_options options{};
    options.type = AWS_S3_META_REQUEST_TYPE_DEFAULT;
    options.operation_name = cursor(request.operation);
    options.message = message.get();
    options.endpoint = &endpoint_;
    if (request.has_trailer) options.signing_config = &trailer_signing_;
    options.user_data = call.get();
    options.headers_callback = Call::on_headers;
    options.body_callback = Call::on_body;
    options.finish_callback = Call::on_finish;
    options.shutdown_callback = [](void* own) { const auto last = std::move(static_cast<Call*>(own)->self); };
    call->self = call;
    const Owned<aws_s3_meta_request, aws_s3_meta_request_release> running(
        aws_s3_client_make_meta_request(client_.get(), &options));
    if (!running) {
      call->self.reset();
      return {.error = aws_error_str(aws_last_error())};
    }
    if (signal_->await(request.patience, call->has_finished)) {
      if (call->response.status != 0) has_succeeded_ = true;
      return std::move(call->response);
    }
    aws_s3_meta_request_cancel(running.get());
    // After a failed handshake, the TLS library is silent for up to half a minute.
    const bool may_distrust = tls_.ctx != nullptr && !has_succeeded_;
    return {.error = may_distrust
                         ? "it gave no answer in time, or its certificate isn't trusted (see AWS_CA_BUNDLE)"
                         : "it gave no answer in time"};
  }

  uint32_t crc32c(std::string_view bytes) const override {
    return aws_checksums_crc32c_ex(cursor(bytes).ptr, bytes.size(), 0);
  }

  void cancel() override { signal_->raise(signal_->is_cancelled); }

 private:
  struct Signal {
    void raise(bool& flag) {
      const std::lock_guard lock(mutex);
      flag = true;
      changed.notify_all();
    }
    bool await(std::chrono::seconds patience, const bool& flag) {
      std::unique_lock lock(mutex);
      changed.wait_for(lock, patience, [&] { return flag || is_cancelled; });
      return flag;
    }

    std::mutex mutex;
    std::condition_variable changed;
    bool is_cancelled = false;
  };

  struct Call {
    static int on_headers(aws_s3_meta_request* /*request*/, const aws_http_headers* headers, int /*status*/,
                          void* own) {
      S3Response& response = static_cast<Call*>(own)->response;
      if (aws_byte_cursor etag; aws_http_headers_get(headers, cursor("ETag"), &etag) == 0)
        response.etag = view(etag);
      response.has_version = aws_http_headers_has(headers, cursor("x-amz-version-id"));
      return 0;
    }
    static int on_body(aws_s3_meta_request* /*request*/, const aws_byte_cursor* part, uint64_t /*offset*/,
                       void* own) {
      static_cast<Call*>(own)->response.body += view(*part);
      return 0;
    }
    static void on_finish(aws_s3_meta_request* /*request*/, const aws_s3_meta_request_result* result,
                          void* own) {
      Call& call = *static_cast<Call*>(own);
      const bool was_answered = result->error_code == 0 || result->response_status >= 300;
      call.response.status = was_answered ? result->response_status : 0;
      if (!was_answered) call.response.error = aws_error_str(result->error_code);
      if (result->error_response_body != nullptr)
        call.response.body = view(aws_byte_cursor_from_buf(result->error_response_body));
      // The library repeats such a request, and keeps none of the answers.
      if (result->error_code == AWS_ERROR_S3_REQUEST_TIME_TOO_SKEWED)
        call.response = {.status = 403, .body = "<Error><Code>RequestTimeTooSkewed</Code></Error>"};
      call.signal->raise(call.has_finished);
    }

    std::shared_ptr<Signal> signal;
    S3Response response;
    bool has_finished = false;
    std::shared_ptr<Call> self;
  };

  bool trust(const char* ca_file) {
    aws_tls_ctx_options options;
    aws_tls_ctx_options_init_default_client(&options, memory_);
    const bool is_read = ca_file == nullptr || aws_tls_ctx_options_override_default_trust_store_from_path(
                                                   &options, nullptr, ca_file) == 0;
    const Owned<aws_tls_ctx, aws_tls_ctx_release> context(is_read ? aws_tls_client_ctx_new(memory_, &options)
                                                                  : nullptr);
    aws_tls_ctx_options_clean_up(&options);
    if (context) aws_tls_connection_options_init_from_ctx(&tls_, context.get());
    return context != nullptr;
  }

  Owned<aws_http_message, aws_http_message_release> message_of(const S3Request& request) const {
    Owned<aws_http_message, aws_http_message_release> message(aws_http_message_new_request(memory_));
    aws_http_message_set_request_method(message.get(), cursor(request.method));
    aws_http_message_set_request_path(message.get(), cursor(request.path));
    aws_http_message_add_header(message.get(), {cursor("Host"), *aws_uri_authority(&endpoint_)});
    for (const auto& [name, value] : request.headers)
      aws_http_message_add_header(message.get(), {cursor(name), cursor(value)});
    return message;
  }

  aws_allocator* const memory_ = aws_default_allocator();
  std::string region_;
  aws_uri endpoint_{};
  aws_signing_config_aws trailer_signing_{};
  aws_tls_connection_options tls_{};
  Owned<aws_event_loop_group, aws_event_loop_group_release> loops_;
  Owned<aws_host_resolver, aws_host_resolver_release> resolver_;
  Owned<aws_client_bootstrap, aws_client_bootstrap_release> dialer_;
  Owned<aws_credentials_provider, aws_credentials_provider_release> credentials_;
  Owned<aws_s3_client, aws_s3_client_release> client_;
  std::atomic<bool> has_succeeded_ = false;
  const std::shared_ptr<Signal> signal_ = std::make_shared<Signal>();
};

}  // namespace

const char* metalog_profile_region() {
  using String = Owned<aws_string, aws_string_destroy>;
  aws_allocator* memory = aws_default_allocator();
  const String file(aws_get_config_file_path(memory, nullptr));
  const String name(aws_get_profile_name(memory, nullptr));
  const String key(aws_string_new_from_c_str(memory, "region"));
  const Owned<aws_profile_collection, aws_profile_collection_release> profiles(
      file && name ? aws_profile_collection_new_from_file(memory, file.get(), AWS_PST_CONFIG) : nullptr);
  const aws_profile* profile =
      profiles ? aws_profile_collection_get_profile(profiles.get(), name.get()) : nullptr;
  const aws_profile_property* found =
      profile != nullptr ? aws_profile_get_property(profile, key.get()) : nullptr;
  thread_local std::string region;
  region = found != nullptr ? aws_string_c_str(aws_profile_property_get_value(found)) : "";
  return region.c_str();
}

S3Transport* metalog_open_s3(const char* endpoint, const char* region, const char* ca_file,
                             const char** error) {
  auto transport = std::make_unique<Transport>();
  if (transport->open(endpoint, region, ca_file)) return transport.release();
  *error = aws_error_str(aws_last_error());
  return nullptr;
}

}  // namespace metalog
