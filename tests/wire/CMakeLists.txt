metalog_test(wire metalog_actor)
