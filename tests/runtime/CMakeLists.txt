metalog_test(runtime metalog_runtime)
