// For a request that another thread serves.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "server/http/route.h"

namespace metalog::http {

// Any thread may call or drop the callback, since it owns nothing of this one's.
template <class T>
client::Callback<T> answer_from_afar(Exchange& exchange, Response (*render)(const T&)) {
  const auto carrier = std::make_shared<std::pair<Respond, Call>>(exchange.respond, exchange.call);
  exchange.call = {carrier, true};
  return [&context = exchange.sessions.context(), render,
          caller = std::weak_ptr(carrier)](const client::Reply<T>& reply) {
    boost::asio::post(context, [=] {
      if (const auto alive = caller.lock()) alive->first(reply ? render(*reply) : failure(reply.error()));
    });
  };
}

}  // namespace metalog::http
