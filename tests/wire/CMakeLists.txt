metalog_test(wire metalog_wire)
