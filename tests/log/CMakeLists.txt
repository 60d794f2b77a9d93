metalog_test(log metalog_log metalog_sim)
