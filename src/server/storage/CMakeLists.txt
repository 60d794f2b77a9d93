add_subdirectory(index)
add_subdirectory(log)
metalog_library(storage metalog_index metalog_log metalog_routing FOLDERS catch_up erase holds links reads replica trim)
