metalog_test(bench metalog_bench fake_cluster)
