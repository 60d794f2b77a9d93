#include "server/engine/request_lists.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog::engine {
namespace {

TEST(RequestLists, AgreeWithAVectorForEachClient) {
  struct Client {
    RequestLists::Link list = 0;
    std::vector<std::pair<Token, RequestLists::Link>> requests;
  };
  Random random(1);
  RequestLists lists;
  std::vector<Client> clients(5);
  for (Token step = 0; step < 20'000; ++step) {
    const Token token = (1 + step % 2) << 56 | step / 2;  // Two pools use the same places.
    auto& [list, requests] = clients[random.below(clients.size())];
    if (requests.empty() || random.chance(0.48)) {
      requests.emplace_back(token, lists.add(list, token));
    } else {
      const auto gone = requests.begin() + static_cast<ptrdiff_t>(random.below(requests.size()));
      lists.remove(list, gone->second);
      requests.erase(gone);
    }
    for (const Client& client : clients) {
      ASSERT_EQ(lists.first(client.list), client.requests.empty() ? 0 : client.requests.back().first);
    }
  }
}

}  // namespace
}  // namespace metalog::engine
