-- Keeps a rescan from training the Bayes classifiers.
--
-- luacheck: read globals rspamd_config rspamd_version

local bayes_learn = require 'lua_bayes_learn'

-- rspamd keeps a pointer to this string, and quotes it in its log.
local MISSING_CLASSIFIER = 'none (a Mailrewind rescan must not learn)'

local major_version, minor_version = rspamd_version('main'):match('^(%d+)%.(%d+)')
local version_number = major_version * 100 + minor_version

-- From 3.9 on, a failed learning request fails its scan. From 3.13 on, no request can be withdrawn.
local IGNORES_LEARNING_ERRORS = version_number < 309
local CAN_WITHDRAW_REQUEST = version_number < 313

local function is_rescan(task)
  return task:get_request_header('X-Mailrewind-Rescan') ~= nil
end

local autolearn = bayes_learn.autolearn
bayes_learn.autolearn = function(task, ...)
  if not is_rescan(task) then
    return autolearn(task, ...)
  end
end

if bayes_learn.register_can_learn_guard then
  bayes_learn.register_can_learn_guard('mailrewind', function(context)
    return not is_rescan(context.task), 'a Mailrewind rescan must not learn'
  end)
end

-- Searches the classifier sections for an `autolearn` that neither a hook above nor the operator's condition controls.
local function has_uncontrolled_autolearning(section)
  local setting = section.autolearn
  if setting then
    local uses_lua_rule = type(setting) == 'table' and not setting[1] and not setting.multiclass
    local condition = tostring(section.learn_condition)
    local has_guard = (bayes_learn.register_can_learn_guard and condition:find('can_learn'))
      or condition:find('X-Mailrewind-Rescan', 1, true)
    return not uses_lua_rule and not has_guard
  end
  for _, value in pairs(section) do
    if type(value) == 'table' and has_uncontrolled_autolearning(value) then
      return true
    end
  end
  return false
end

local would_train = not CAN_WITHDRAW_REQUEST and has_uncontrolled_autolearning(rspamd_config:get_ucl().classifier or {})

-- Returns an error message if the rescan must not run.
local function prevent_learning(task)
  if CAN_WITHDRAW_REQUEST then
    -- A learning request displaces autolearning, whatever the classifiers' settings, and then finds nothing to train.
    task:learn(true, MISSING_CLASSIFIER)
    task:set_flag('learn_spam', IGNORES_LEARNING_ERRORS)
  elseif would_train then
    return 'a rescan would train its Bayes classifier; '
      .. 'write `autolearn` as a section with spam_threshold and ham_threshold'
  end
end

return {
  is_rescan = is_rescan,
  prevent_learning = prevent_learning,
}
