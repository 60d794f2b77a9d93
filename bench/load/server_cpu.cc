#include "bench/load/server_cpu.h"

#include <unistd.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <fstream>
#include <sstream>

#include "bench/load/settings.h"
#include "client/alarm.h"
#include "client/connection.h"
#include "common/base/text.h"

namespace metalog::bench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kScrapeTimeout = 3s;
constexpr double kCoarseSeconds = 0.02;

std::optional<CpuReading> reading_of_process(int pid) {
  std::ifstream file(text("/proc/", pid, "/stat"));
  std::string line;
  if (!std::getline(file, line)) return std::nullopt;
  // The command's name may hold anything. User and system time are the 12th and 13th fields after it.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int i = 0; i < 11; ++i) fields >> skipped;
  double user_ticks = 0;
  double system_ticks = 0;
  if (!(fields >> user_ticks >> system_ticks)) return std::nullopt;
  return CpuReading{client::clock_now(),
                    (user_ticks + system_ticks) / static_cast<double>(sysconf(_SC_CLK_TCK))};
}

// Every count of reads that a storage node has is of its disk, but for that of its sockets.
bool counts_disk_reads(Bytes metric) {
  return metric.ends_with("_reads_total") && metric != "metalog_socket_reads_total";
}

std::optional<CpuReading> reading_of_metrics(const std::string& metrics) {
  CpuReading reading{.at = client::clock_now()};
  bool has_cpu = false;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    double value = 0;
    if (line.starts_with('#') || !(std::istringstream(line.substr(line.rfind(' ') + 1)) >> value)) continue;
    const Bytes metric = Bytes(line).substr(0, line.find_first_of("{ "));
    if (metric == "process_cpu_seconds_total") {
      reading.seconds = value;
      has_cpu = true;
    } else if (metric == "metalog_loop_busy_seconds_total") {
      const size_t loop = line.find('"') + 1;
      reading.busy_seconds[line.substr(loop, line.find('"', loop) - loop)] = value;
    } else if (counts_disk_reads(metric)) {
      reading.disk_reads += value;
    }
  }
  return has_cpu ? std::optional(reading) : std::nullopt;
}

class Scrape {
 public:
  // Without `trust` it speaks plain HTTP.
  Scrape(asio::io_context& context, const client::Endpoint& endpoint, asio::ssl::context* trust,
         std::optional<CpuReading>& reading)
      : resolver_(context), socket_(context), request_(http::verb::get, "/metrics", 11), reading_(reading) {
    if (trust != nullptr) tls_.emplace(socket_, *trust);
    request_.set(http::field::host, endpoint.spelling);
    resolver_.async_resolve(endpoint.host, std::to_string(endpoint.port),
                            [this](const error_code& error, const tcp::resolver::results_type& addresses) {
                              if (!error) connect(addresses);
                            });
  }

 private:
  void connect(const tcp::resolver::results_type& addresses) {
    asio::async_connect(socket_, addresses, [this](const error_code& error, const tcp::endpoint&) {
      if (error) return;
      if (!tls_) return ask(socket_);
      tls_->async_handshake(asio::ssl::stream_base::client, [this](const error_code& refused) {
        if (!refused) ask(*tls_);
      });
    });
  }

  template <class Stream>
  void ask(Stream& stream) {
    http::async_write(stream, request_, [](const error_code&, size_t) {});
    http::async_read(stream, buffer_, response_, [this](const error_code& error, size_t) {
      if (error) return;
      if (auto reading = reading_of_metrics(response_.body())) reading_ = std::move(reading);
    });
  }

  tcp::resolver resolver_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  http::request<http::empty_body> request_;
  boost::beast::flat_buffer buffer_;
  http::response<http::string_body> response_;
  std::optional<CpuReading>& reading_;
};

}  // namespace

CpuSample sample_cpu(const std::vector<ServerNode>& nodes, const std::string& ca_file) {
  CpuSample sample(nodes.size());
  const auto trust = client::load_trust(ca_file);
  asio::io_context context;
  std::deque<Scrape> scrapes;
  for (size_t i = 0; i < nodes.size(); ++i) {
    const Bytes url = nodes[i].http_url;
    const bool secure = url.starts_with("https:");
    if (nodes[i].pid > 0) sample[i] = reading_of_process(nodes[i].pid);
    const auto endpoint = client::Endpoint::parse(url.substr(url.rfind('/') + 1));
    if (endpoint && (!secure || trust))
      scrapes.emplace_back(context, *endpoint, secure ? trust->get() : nullptr, sample[i]);
  }
  context.run_for(kScrapeTimeout);
  return sample;
}

void add_cpu_use(Results& results, const std::vector<ServerNode>& nodes, const CpuSample& first,
                 const CpuSample& last, bool load_went_on) {
  for (size_t i = 0; i < nodes.size(); ++i) {
    const auto& from = first[i];
    const auto& to = last[i];
    // A count that fell is a restarted node's. The kernel's file is coarser than the metric, by a tick or
    // two.
    if (!from || !to || to->seconds + kCoarseSeconds < from->seconds || to->at <= from->at) {
      ++results.totals.nodes_unmeasured;
      continue;
    }
    const double scale =
        load_went_on ? to_seconds(Duration(results.duration_ns)) / to_seconds(to->at - from->at) : 1;
    const auto growth = [&](double before, double after, double unit) {
      return static_cast<uint64_t>(std::max(after - before, 0.0) * scale * unit);
    };
    add_to(results.server_cpu_us, nodes[i].role, growth(from->seconds, to->seconds, 1e6));
    ++results.totals.nodes_measured;
    if (from->busy_seconds.empty()) continue;
    for (const auto& [loop, busy] : to->busy_seconds) {
      if (const auto before = from->busy_seconds.find(loop); before != from->busy_seconds.end())
        add_to(results.loop_busy_us, text(nodes[i].name, '/', loop), growth(before->second, busy, 1e6));
    }
    if (!nodes[i].storage_dir.empty())
      results.totals.counted_disk_reads += growth(from->disk_reads, to->disk_reads, 1);
  }
}

}  // namespace metalog::bench
