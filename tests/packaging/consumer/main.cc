// Appends a record through the engine that its argument names, and prints its sequence number.
#include <metalog/client.h>

#include <iostream>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  metalog::client::Client client({.endpoints = {argv[1]}});
  const auto appended = client.append(metalog::client::Append{.tag = "parcel", .data = "sent"});
  if (!appended) {
    std::cerr << describe(appended.error()) << '\n';
    return 1;
  }
  std::cout << appended->seq << '\n';
}
