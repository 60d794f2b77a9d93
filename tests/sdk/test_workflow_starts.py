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
    def test_a_tag_gives_false_only_if_it_is_known_to_have_run(self, id):
        self.client.trim(self.run_and_name_later(outlived := f"{id}/outlived"), forget=True, wait=True)
        self.client.append("order", "placed", also=[named := f"{id}/named"])
        self.run_and_name_later(ended := f"{id}/ended")
        self.trim()
        # The index may or may not still show what the forgetting has passed.
        for other, results in (outlived, [False, [True]]), (named, [[True]]), (ended, [False]):
            self.begin_with(f"{other}/order", "starter", other, code=1)
            self.assertIn(workflow.result(self.client, f"{other}/order", timeout=0), results)

    @story()
    def test_a_start_in_doubt_holds_its_workflow_until_its_code_decides(self, id):
        self.client.trim(self.client.append("filler", "").seq + 1, forget=True, wait=True)
        self.client.append("order", "placed", also=[named := f"{id}/named"])
        self.trim()
        self.assertIn("StartInDoubt", self.begin_with(id, "starter", named, status=500)["text"])
        self.assertNotIn("result", self.ids(id))
        self.call(id, "starter", code=1)
        self.assert_ends(id, result=[True])
