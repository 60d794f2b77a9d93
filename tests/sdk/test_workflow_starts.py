"""A workflow's start of a tag that has lost records. It has its own cluster, which has forgotten nothing."""

from metalog import workflow
from workflow_stories import Stories, story


class Starts(Stories):
    def run_and_name_later(self, id):
        self.begin_with(id, "echo")
        return self.client.append("order", "placed", also=[id]).seq


class BeforeAnyForgetting(Starts):
    @story()
    def test_a_tag_that_never_ran_fails_the_start(self, id):
        self.client.append("order", "placed", also=[named := f"{id}/named"])
        self.client.append(written := f"{id}/written", "placed")
        self.trim()
        for other in named, written:
            self.begin_with(f"{other}/order", "starter", other)
            self.assertIn("has never run", self.assert_ends(f"{other}/order", "failed").error)

    @story()
    def test_a_tag_that_ran_gives_false(self, id):
        self.run_and_name_later(ended := f"{id}/ended")
        workflow.start(self.client, erased := f"{id}/erased")
        self.client.erase(erased, wait=True)
        self.trim()
        for other in ended, erased:
            self.begin_with(f"{other}/order", "starter", other)
            self.assert_ends(f"{other}/order", result=False)


class AfterAForgetting(Starts):
    @story()
    def test_a_tag_that_ran_and_lives_on_gives_false(self, id):
        self.client.trim(self.run_and_name_later(ended := f"{id}/ended"), forget=True, wait=True)
        self.trim()
        self.begin_with(id, "starter", ended)
        self.assert_ends(id, result=False)
