metalog_test(feed metalog_ordering metalog_sim)
