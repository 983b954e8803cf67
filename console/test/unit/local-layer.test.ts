import assert from "node:assert/strict";
import { test } from "node:test";
import type { LocalContact } from "../../src/api/types";
import type { Picture } from "../../src/picture/picture";
import { FRESH } from "../../src/picture/track-age";
import { TrackList } from "../../src/picture/track-list";
import {
  applyRecords,
  createPicture,
  createScene,
  encodeMove,
  encodeRemoval,
  encodeTrack,
  filterTracks,
} from "../support/frames";

const CONTACT: LocalContact = {
  track_id: "t0",
  observed_at: 5000,
  lat: 0.5,
  lon: 0,
  domain: "air",
  affiliation: "suspect",
  label: "LOCAL",
};

/** Returns the label and the latitude of the only symbol, and whether it is marked as unsaved. */
function getSymbol(picture: Picture, timeMillis = 0): [string, number, boolean] | null {
  const tracks = filterTracks(picture, "", { timeMillis });
  assert.ok(tracks.slots.length <= 1, `${tracks.slots.length} symbols`);
  const track = tracks.slots.length > 0 ? tracks.getView(tracks.slots[0]) : null;
  return track && [track.label, track.latitude, track.isLocal];
}

test("a contact is not counted as saved, and takes the identity of an older saved track", () => {
  const picture = createPicture([]);
  picture.localLayer.setContact(CONTACT);
  const getCounts = () => {
    const { contacts, countByAgeClass } = createScene(picture);
    return [contacts.hostileCount, countByAgeClass[FRESH]];
  };
  assert.deepEqual(
    [getSymbol(picture), getCounts()],
    [
      ["LOCAL", 0.5, true],
      [1, 0],
    ],
  );
  applyRecords(picture, encodeTrack({ id: "t0", observedAt: 4000, latitude: 0.4, label: "SAVED" }));
  assert.deepEqual(
    [getSymbol(picture), getCounts()],
    [
      ["SAVED", 0.5, true],
      [0, 1],
    ],
  );
  applyRecords(picture, encodeMove({ observedAt: 6000, latitude: 0.6 }));
  assert.deepEqual(getSymbol(picture), ["SAVED", 0.6, false]);
});

test("an unsaved alert stays on a saved track with a later position", () => {
  const picture = createPicture([{ observedAt: 6000, latitude: 0.6 }]);
  picture.localLayer.setContact({
    ...CONTACT,
    known: true,
    alerts: [{ kind: "emergency", unsaved: true }],
  });
  assert.deepEqual(getSymbol(picture), ["LOCAL", 0.6, true]);
  assert.equal(createScene(picture).realAlerts.alertCount, 1);
});

test("a contact from before a drop is hidden, and a later one keeps the amendment", () => {
  const picture = createPicture([{ label: "AMENDED", details: { amended_at: 100 } }]);
  applyRecords(picture, encodeRemoval("drop", 2, 0, { droppedAtMillis: 6000 }));
  picture.localLayer.setContact(CONTACT);
  assert.equal(getSymbol(picture), null);
  picture.localLayer.setContact({ ...CONTACT, observed_at: 7000 });
  assert.deepEqual(getSymbol(picture), ["AMENDED", 0.5, true]);
});

test("the contacts of a lost post stay until they are saved, dropped or long stale", () => {
  const createRetainedContact = () => {
    const picture = createPicture([]);
    picture.localLayer.setContact(CONTACT);
    picture.localLayer.retainContacts("merlin");
    picture.localLayer.setContact({ ...CONTACT, observed_at: 1000, lat: 0.1 });
    picture.localLayer.endContact("t0");
    assert.deepEqual(getSymbol(picture, 300_000), ["LOCAL", 0.5, true]);
    assert.deepEqual(picture.localLayer.getSummary().retainedPosts, ["merlin"]);
    return picture;
  };
  assert.equal(getSymbol(createRetainedContact(), 330_000), null);
  const saved = applyRecords(createRetainedContact(), encodeTrack({ id: "t0", observedAt: 5000 }));
  assert.deepEqual(getSymbol(saved), ["", 0, false]);
  const dropped = createRetainedContact();
  dropped.localLayer.dropRetainedContact("t0", 6000);
  assert.equal(getSymbol(dropped), null);
});

test("a retained contact ends when its own post no longer has it", () => {
  const picture = createPicture([]);
  picture.localLayer.setContact(CONTACT);
  picture.localLayer.retainContacts("merlin");
  picture.localLayer.endMissingContacts("osprey");
  assert.deepEqual(getSymbol(picture), ["LOCAL", 0.5, true]);
  picture.localLayer.endMissingContacts("merlin");
  assert.equal(getSymbol(picture), null);
});

test("a retained contact that its post no longer has ends with its retained alert", () => {
  const picture = createRetainedAlert();
  picture.localLayer.endMissingContacts("merlin");
  assert.equal(createScene(picture).realAlerts.alertCount, 1);
  picture.localLayer.endRetainedAlert({ trackId: "t0", kind: "emergency", post: "merlin" }, true);
  assert.deepEqual(getSymbol(picture), ["", 0, false]);
});

test("a retained contact keeps its marking, and its real alert is no exercise", () => {
  const picture = createPicture([{ details: { exercise: true, marking: "RESTRICTED" } }]);
  const alerts = [{ kind: "emergency", alerted_at: 5000, unsaved: true } as const];
  picture.localLayer.setContact({ ...CONTACT, known: true, marking: "SECRET", alerts });
  picture.localLayer.retainContacts("merlin");
  assert.equal(createScene(picture).realAlerts.alertCount, 1);
  const tracks = filterTracks(picture, "");
  assert.equal(tracks.getView(tracks.slots[0]).details.marking, "SECRET + RESTRICTED");
});

test("an id keeps its held row while its contact comes and goes", () => {
  const picture = createPicture([{}, {}]);
  const list = new TrackList();
  const getRows = (timeMillis: number) =>
    list
      .getPage(filterTracks(picture, "sort=name", { timeMillis, isOrderHeld: true }))
      .rows.map(({ id, isLocal, isIncluded }) => [id, isLocal, isIncluded].join());
  getRows(0);
  picture.localLayer.setContact({ ...CONTACT, known: true });
  assert.deepEqual(getRows(2000), ["t0,true,true", "t1,false,true"]);
  picture.localLayer.endContact("t0");
  assert.deepEqual(getRows(4000), ["t0,false,true", "t1,false,true"]);
});

function createRetainedAlert(): Picture {
  const picture = createPicture([{ observedAt: 4000 }]);
  const alerts = [{ kind: "emergency", alerted_at: 5000, unsaved: true } as const];
  picture.localLayer.setContact({ ...CONTACT, known: true, alerts });
  picture.localLayer.retainContacts("merlin");
  return picture;
}

test("a retained alert outlasts the contacts of another post, and a drop that did not show it", () => {
  const picture = createRetainedAlert();
  picture.localLayer.setContact({ ...CONTACT, known: true, observed_at: 6000 });
  assert.equal(createScene(picture).realAlerts.alertCount, 1);
  picture.localLayer.endContact("t0");
  applyRecords(picture, encodeRemoval("drop", 2, 0, { droppedAtMillis: 7000 }));
  assert.deepEqual(createScene(picture).contacts.retainedAlerts, [
    { trackId: "t0", kind: "emergency", post: "merlin" },
  ]);
  picture.localLayer.dropRetainedContact("t0", 8000);
  assert.equal(getSymbol(picture), null);
});

test("a retained alert that has been saved ends with the saved one", () => {
  const picture = createRetainedAlert();
  const fields = { id: "t0", observedAt: 4000 };
  const details = { alerts: [{ kind: "emergency" } as const] };
  applyRecords(picture, encodeTrack({ ...fields, previousVersion: 1, version: 2, details }));
  assert.equal(createScene(picture).realAlerts.alertCount, 1);
  applyRecords(picture, encodeTrack({ ...fields, previousVersion: 2, version: 3 }));
  assert.equal(createScene(picture).realAlerts.alertCount, 0);
});
