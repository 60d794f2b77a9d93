// Makes a dispatcher's calls: HTTP/1.1 over connections that are kept open, with TLS for https://. It reaches
// only the functions' own URLs: it follows no redirect, and uses no proxy.
#pragma once

#include "common/security/function_keys.h"
#include "server/workflows/base/context.h"

namespace metalog::http {

// Whether its URL and its certificates can be used.
Status check_callable(const dispatcher::Function& function);

// `keys_of` gives those for a call. Use the caller from the context's one thread, where its answers
// come too. Destroying the caller cancels its calls.
std::unique_ptr<dispatcher::Caller> make_caller(
    boost::asio::io_context& context, std::function<const CallKeys&(const dispatcher::Call&)> keys_of);

}  // namespace metalog::http
