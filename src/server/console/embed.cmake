# Writes files.cc, which has every file of web/ as a string.
set(folder ${CMAKE_CURRENT_LIST_DIR}/web)
file(GLOB_RECURSE names RELATIVE ${folder} ${folder}/*)
foreach(name IN LISTS names)
  file(READ ${folder}/${name} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped "${hex}")
  string(APPEND entries "      {\"${name}\", \"${escaped}\"sv},\n")
endforeach()
file(WRITE files.cc "#include \"server/console/files.h\"

std::span<const metalog::console::File> metalog::console::files() {
  using namespace std::string_view_literals;
  static constexpr File kFiles[] = {\n${entries}  };
  return kFiles;
}
")
