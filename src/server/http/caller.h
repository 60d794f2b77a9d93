// Makes a dispatcher's calls: HTTP/1.1 over connections that are kept open, with TLS for https://. It reaches
// only the functions' own URLs: it follows no redirect, and uses no proxy.
#pragma once

#include "common/security/secret.h"
#include "server/workflows/context.h"

namespace metalog::http {

// `key_of` gives the key that signs a call. Use the caller from the context's one thread, where its answers
// come too. Destroying the caller cancels its calls.
Result<std::unique_ptr<dispatcher::Caller>> make_caller(boost::asio::io_context& context,
                                                        const std::vector<dispatcher::Function>& functions,
                                                        std::function<const Key&(size_t function)> key_of);

}  // namespace metalog::http
