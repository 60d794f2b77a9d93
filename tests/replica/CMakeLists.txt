metalog_test(replica metalog_storage)
