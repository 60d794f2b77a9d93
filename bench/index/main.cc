// Measures one loop's index on a real disk. --help lists its options.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>

#include "phases.h"

int main(int argc, char** argv) {
  using namespace metalog;
  using Shape = bench::Workload::Shape;
  const std::map<std::string, Shape> shapes{
      {"shipments", Shape::kShipments}, {"singles", Shape::kSingles}, {"one-tag", Shape::kOneTag}};
  bench::Workload workload;
  std::string folder;
  uint64_t millions = 10;

  CLI::App app("Measures one loop's tag index on a real disk.");
  app.add_option("folder", folder, "A folder to make, and to remove at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--millions", millions, "Postings to add")->check(CLI::Range(1, 1'000'000));
  app.add_option("--shape", workload.shape, "20 records for each tag, one for each, or all on one")
      ->transform(CLI::CheckedTransformer(shapes));
  app.add_option("--rate", workload.rate, "Postings a second, at most")->check(CLI::PositiveNumber);
  app.add_option("--keep", workload.keep, "Trim and forget all but this many postings as it goes");
  CLI11_PARSE(app, argc, argv);
  workload.postings = millions * 1'000'000;

  auto disk = RealDisk::in_folder(folder);
  if (!disk) {
    std::cerr << disk.failure().message << '\n';
    return 1;
  }
  bench::Rig rig(std::move(*disk), folder);
  rig.open();
  bench::measure_load(rig, workload);
  bench::measure_restart(rig);
  if (workload.keep == 0) {
    bench::measure_cold_reads(rig, workload);
    rig.close();
    rig.open();
    rig.settle();
    bench::measure_long_tag(rig);
    bench::measure_new_keys(rig, workload);
  }
  rig.close();
  std::filesystem::remove_all(folder);
}
