#include "replication/disk/instance_marker.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "replication/disk/instance_id.h"
#include "unit/replication/storage/storage_fixture.h"
#include "util/file_descriptor.h"

namespace crpc::replication::detail {
namespace {

constexpr InstanceId kSampleInstanceId = 12345;

TEST(InstanceId, ReusedInodeNumberWithoutBirthTimeGetsAnotherId) {
  const InodeIdentity original{.number = 14, .generation = 1};
  const std::uint32_t time_s = encode_instance_id(kSampleInstanceId, original, InodeHash::kBirthTime);
  EXPECT_EQ(decode_instance_id(time_s, original), kSampleInstanceId);
  EXPECT_NE(decode_instance_id(time_s, {.number = 14, .generation = 2}), kSampleInstanceId);
}

TEST(InstanceId, InodeOfTheSameClockTickGetsAnotherId) {
  const InodeIdentity original{1000, 14, 1};
  const std::uint32_t time_s = encode_instance_id(kSampleInstanceId, original, InodeHash::kGeneration);
  EXPECT_EQ(decode_instance_id(time_s, original), kSampleInstanceId);
  EXPECT_NE(decode_instance_id(time_s, {1000, 14, 2}), kSampleInstanceId);
  EXPECT_NE(decode_instance_id(time_s, {1000, 15, 1}), kSampleInstanceId);
}

TEST(InstanceId, RenumberedInodeWithoutGenerationKeepsItsId) {
  const std::uint32_t time_s =
      encode_instance_id(kSampleInstanceId, {.birth_time_ns = 1000, .number = 14}, InodeHash::kGeneration);
  EXPECT_EQ(decode_instance_id(time_s, {.birth_time_ns = 1000, .number = 15}), kSampleInstanceId);
}

TEST(InstanceId, TimesOfThePreviousReleaseKeepTheirIds) {
  // The id plus the CRC32C of the 8 bytes of 1000, in 30 bits.
  constexpr std::uint32_t kTimeSeconds = 353905664;
  EXPECT_EQ(decode_instance_id(kTimeSeconds, {1000, 14, 1}), kSampleInstanceId);
  EXPECT_EQ(decode_instance_id(kTimeSeconds, {0, 1000, 1}), kSampleInstanceId);
  EXPECT_EQ(encode_instance_id(kSampleInstanceId, {1000, 14, 1}, InodeHash::kBirthTime), kTimeSeconds);
}

class InstanceMarkerTest : public ::testing::Test {
 protected:
  /// As version 0.2.0, which ignores the other file.
  static void create_start_file(FileSystem& data_files, InstanceId id) {
    data_files.open_file("marker", OpenMode::kCreateEmpty)->set_instance_id(id, InodeHash::kBirthTime);
  }
  InstanceId read_id() const { return InstanceMarker(*files).get_id(); }
  std::filesystem::file_time_type get_time(const std::string& name) const {
    return std::filesystem::last_write_time(files->get_path(name));
  }
  /// What `cp -a` does to a file that exists with the same contents.
  void restore_time(const std::string& name, std::filesystem::file_time_type time) const {
    std::filesystem::last_write_time(files->get_path(name), time);
  }

  test::TemporaryDirectory directory;
  std::shared_ptr<FileSystem> files = create_directory(directory.get_path("data"));
};

TEST_F(InstanceMarkerTest, CopyThatLacksOneGroupGetsAnotherIdInPlace) {
  const crpc::detail::FileDescriptor descriptor(open(files->get_path("").c_str(), O_RDONLY | O_CLOEXEC));
  if (std::uint64_t generation = 0; ioctl(descriptor.get(), FS_IOC_GETVERSION, &generation) != 0)
    GTEST_SKIP() << "the file system of the temporary directory has no inode generations";
  for (int round = 0; round < 20; ++round) {
    InstanceMarker marker(*files);
    marker.renew_file();
    marker.prepare_renewal();
    const auto backup_time = get_time("marker.group");
    marker.renew_file();
    restore_time("marker.group", backup_time);
    const InstanceId copy_id = read_id();
    ASSERT_NE(copy_id, marker.get_id()) << round;
    ASSERT_EQ(read_id(), copy_id) << round;
  }
}

TEST_F(InstanceMarkerTest, IdSurvivesTheLossOfEitherFile) {
  InstanceMarker marker(*files);
  marker.renew_file();
  for (const char* name : {"marker.group", "marker"}) {
    files->remove_file(name);
    EXPECT_EQ(read_id(), marker.get_id()) << name;
  }
}

TEST_F(InstanceMarkerTest, IdSurvivesAGroupFileWithTheInodeOfAnotherDirectory) {
  create_start_file(*files, kSampleInstanceId);
  ASSERT_EQ(read_id(), kSampleInstanceId);
  const std::shared_ptr<FileSystem> other_files = create_directory(directory.get_path("other"));
  create_start_file(*other_files, kSampleInstanceId + 1);
  InstanceMarker(*other_files).renew_file();
  std::filesystem::rename(other_files->get_path("marker.group"), files->get_path("marker.group"));
  EXPECT_EQ(read_id(), kSampleInstanceId);
}

TEST_F(InstanceMarkerTest, IdOfThePreviousReleaseOverridesAnEarlierGroupFile) {
  create_start_file(*files, kSampleInstanceId);
  ASSERT_EQ(read_id(), kSampleInstanceId);
  create_start_file(*files, kSampleInstanceId + 1);
  EXPECT_EQ(read_id(), kSampleInstanceId + 1);
}

TEST_F(InstanceMarkerTest, CopyWithoutTheGroupFileGetsAnotherIdInPlace) {
  const InstanceId id = read_id();
  const auto backup_time = get_time("marker");
  // The birth time of the file of a later start differs once the clock has ticked.
  while (get_time("marker") == backup_time) ASSERT_EQ(read_id(), id);
  files->remove_file("marker.group");
  restore_time("marker", backup_time);
  EXPECT_NE(read_id(), id);
}

}  // namespace
}  // namespace crpc::replication::detail
