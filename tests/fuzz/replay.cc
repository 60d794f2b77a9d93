// Runs a fuzzer's seeds, and then the files that it is given.
#include <fstream>
#include <iostream>
#include <iterator>

#include "fuzz.h"

int main(int argc, char** argv) {
  for (const std::string& seed : metalog::fuzz::seeds()) metalog::fuzz::run(seed);
  for (int i = 1; i < argc; ++i) {
    std::cout << argv[i] << std::endl;
    std::ifstream file(argv[i]);
    CHECK(file.is_open());
    metalog::fuzz::run(std::string(std::istreambuf_iterator<char>(file), {}));
  }
}
