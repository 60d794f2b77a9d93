// A request, or a function's answer, that arrives in pieces. Wherever it is cut, it must be read alike.
#include "fuzz.h"
#include "server/http/answer_parser.h"
#include "server/http/request_parser.h"

namespace metalog::fuzz {
namespace {

// Longer inputs are cut only at each of their first and last bytes.
constexpr size_t kMostCuts = 200;

std::string content_of(const http::RequestParser& parser) {
  return text(parser.request().method, parser.request().path, parser.request().body);
}

std::string content_of(const http::AnswerParser& parser) {
  return text(parser.status(), parser.answer(0, 0).error);
}

// Nothing unless the message is whole and sound. The first piece has `first_bytes`.
template <class Parser>
std::optional<std::string> parsed(Bytes input, size_t first_bytes, size_t later_bytes) {
  Parser parser;
  std::string unparsed;
  for (size_t size_bytes = first_bytes; !input.empty() && !parser.is_done(); size_bytes = later_bytes) {
    unparsed += input.substr(0, size_bytes);
    input.remove_prefix(std::min(size_bytes, input.size()));
    Bytes rest = unparsed;
    // The first call may stop after the headers.
    if (parser.parse(rest) || parser.parse(rest)) return std::nullopt;
    unparsed.erase(0, unparsed.size() - rest.size());
  }
  return parser.is_done() ? std::optional(content_of(parser)) : std::nullopt;
}

template <class Parser>
void cut_everywhere(Bytes input) {
  const auto whole = parsed<Parser>(input, input.size(), 0);
  CHECK(parsed<Parser>(input, 1, 1) == whole);
  for (size_t cut = 1; cut < std::min(input.size(), kMostCuts); ++cut) {
    CHECK(parsed<Parser>(input, cut, input.size()) == whole);
    CHECK(parsed<Parser>(input, input.size() - cut, 1) == whole);
  }
}

}  // namespace

std::vector<std::string> seeds() {
  const std::string trailer = "Stack: " + std::string(70'000, 'x') + "\r\n";
  std::vector<std::string> all;
  for (const std::string& body : std::vector<std::string>{"0\r\n\r\n", "1\r\nx\r\n0\r\n\r\n",
                                                          "2;a=\"b\"\r\nhi\r\n00;c\r\nA: b\r\n c\r\n\r\n",
                                                          "4\r\noops\r\n0\r\n" + trailer + "\r\n"}) {
    const std::string rest = "\r\nTransfer-Encoding: chunked\r\n\r\n" + body;
    CHECK(parsed<http::RequestParser>(all.emplace_back("POST /v1/records HTTP/1.1" + rest), 1, kKiB));
    CHECK(parsed<http::AnswerParser>(all.emplace_back("HTTP/1.1 500 Oops" + rest), 1, kKiB));
  }
  all.emplace_back("POST /v1/records HTTP/1.0\r\nContent-Length: 2\r\nConnection: keep-alive\r\n\r\nhi");
  all.emplace_back(
      "HTTP/1.1 429 Busy\r\nDate: Wed, 21 Oct 2015 07:28:00 GMT\r\nRetry-After: 5\r\nContent-Length: "
      "0\r\n\r\n");
  return all;
}

void run(Bytes input) {
  cut_everywhere<http::RequestParser>(input);
  cut_everywhere<http::AnswerParser>(input);
}

}  // namespace metalog::fuzz
