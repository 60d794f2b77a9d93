// Makes one call of the API with the C++ client, and prints its error's code or "ok":
// api_caller ENDPOINT METHOD TARGET BODY
#include <iostream>

#include "metalog/client.h"

int main(int count, char** words) {  // NOLINT(bugprone-exception-escape)
  using namespace metalog::client;
  if (count != 5) return 2;
  const Milliseconds patience{120'000};
  Client client({.endpoints = {words[1]}, .timeout = patience, .silence_limit = patience});
  const Reply<ApiAnswer> answer = client.api({words[2], words[3], words[4]});
  std::cout << (answer ? "ok" : name_of(answer.error().code)) << '\n';
}
