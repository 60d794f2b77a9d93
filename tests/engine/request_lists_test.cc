#include "server/engine/request_lists.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/random.h"

namespace metalog::engine {
namespace {

TEST(RequestLists, AgreeWithAMapForEachClient) {
  struct Client {
    RequestLists::List list{};
    std::map<Token, RequestLists::Link> requests;
  };
  Random random(1);
  RequestLists lists;
  const auto any_of = [&](const RequestLists::List& list) {
    return std::max(lists.any_of(list, Pool::kAppends), lists.any_of(list, Pool::kReads));
  };
  std::vector<Client> clients(5);
  for (uint32_t step = 0; step < 20'000; ++step) {
    // Two pools use the same places.
    const Token token = token_of(step % 2 == 0 ? Pool::kAppends : Pool::kReads, step / 2);
    auto& [list, requests] = clients[random.below(clients.size())];
    if (requests.empty() || random.chance(0.55)) {
      requests[token] = lists.add(list, token);
    } else {
      const auto gone = std::next(requests.begin(), static_cast<ptrdiff_t>(random.below(requests.size())));
      lists.remove(list, gone->second);
      requests.erase(gone);
    }
    for (const Client& client : clients) {
      const Token any = any_of(client.list);
      ASSERT_TRUE(client.requests.empty() ? any == 0 : client.requests.contains(any));
    }
  }
  for (auto& [list, requests] : clients) {
    EXPECT_FALSE(requests.empty());
    while (const Token token = any_of(list)) {
      lists.remove(list, requests.at(token));
      requests.erase(token);
    }
    EXPECT_TRUE(requests.empty());
  }
}

}  // namespace
}  // namespace metalog::engine
