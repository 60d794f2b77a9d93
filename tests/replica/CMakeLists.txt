metalog_test(replica metalog_replica)
